#!/usr/bin/env bash
# Gradle's user home in the pool, where an artifact transform keeps an extracted archive.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

mkdir -p "$local_directory"/project/parts
cd "$local_directory/project"
for index in {10..29}; do echo "$index" >"parts/$index"; done
jar --create --no-manifest --file parts.zip -C parts .
echo "rootProject.name = 'program'" >settings.gradle
cat >build.gradle <<'GRADLE'
import org.gradle.api.artifacts.transform.*

abstract class Extract implements TransformAction<TransformParameters.None> {
  @InputArtifact abstract Provider<FileSystemLocation> getArchive()
  void transform(TransformOutputs outputs) {
    def directory = outputs.dir('parts')
    def archive = new java.util.zip.ZipFile(getArchive().get().asFile)
    archive.entries().each { new File(directory, it.name).bytes = archive.getInputStream(it).bytes }
  }
}

def type = ArtifactTypeDefinition.ARTIFACT_TYPE_ATTRIBUTE
configurations { parts { attributes.attribute(type, 'extracted') } }
dependencies {
  registerTransform(Extract) { from.attribute(type, 'zip'); to.attribute(type, 'extracted') }
  parts files('parts.zip')
}
tasks.register('sum') {
  def parts = configurations.parts.asFileTree
  doLast { println parts.files.sum { it.text.toInteger() } }
}
GRADLE

sum_parts() { GRADLE_USER_HOME=$2/gradle expect_output 390 gradle --no-daemon --no-watch-fs --offline --quiet sum; }

repeat_with_eviction sum_parts
