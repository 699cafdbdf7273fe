#!/usr/bin/env bash
# uv's cache in the pool, with environments that hard-link its extracted wheels. One package is a
# wheel, and the other is built from a Git repository.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

export UV_PYTHON_DOWNLOADS=never UV_NO_CONFIG=1

# The package sums whichever of its modules exist.
write_package() {
  local name=$1 index
  mkdir -p "$local_directory/$name"/{"$name","$name-1.0.dist-info"}
  cd "$local_directory/$name"
  for index in {1..20}; do echo "VALUE = $index" >"$name/part$index.py"; done
  cat >"$name/__init__.py" <<'PYTHON'
import importlib, pkgutil
SUM = sum(importlib.import_module(f"{__name__}.{module.name}").VALUE
          for module in pkgutil.iter_modules(__path__))
PYTHON
  printf 'Metadata-Version: 2.1\nName: %s\nVersion: 1.0\n' "$name" >"$name-1.0.dist-info/METADATA"
  printf 'Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n' >"$name-1.0.dist-info/WHEEL"
  local paths=("$name"*/* "$name-1.0.dist-info/RECORD")
  printf '%s,,\n' "${paths[@]}" >"${paths[-1]}"
  printf '[build-system]\nrequires = []\nbuild-backend = "backend"\nbackend-path = ["."]\n' >pyproject.toml
  cat >backend.py <<PYTHON
import glob, zipfile
def build_wheel(directory, *_, **__):
    with zipfile.ZipFile(f"{directory}/$name-1.0-py3-none-any.whl", "w") as wheel:
        for path in glob.glob("$name*/*"):
            wheel.write(path)
    return "$name-1.0-py3-none-any.whl"
PYTHON
}

write_package cloned
commit_directory .
write_package packed
python3 -c 'import backend; backend.build_wheel("..")'

install_packages() {
  export UV_CACHE_DIR=$2/uv VIRTUAL_ENV=$2/environment$1
  run_logged uv venv --python python3 "$VIRTUAL_ENV"
  run_logged uv pip install --python "$VIRTUAL_ENV" --no-index --find-links "$local_directory" packed \
    "cloned @ git+file://$local_directory/cloned@v1.0.0"
  local environment
  for environment in "$2"/environment*; do
    expect_output "210 210" "$environment/bin/python" -I -c 'import packed, cloned; print(packed.SUM, cloned.SUM)'
  done
  run_logged git -C "$UV_CACHE_DIR"/git-v*/db/*/ fsck --strict
}

cd "$local_directory"
repeat_with_eviction install_packages
