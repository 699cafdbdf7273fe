"""The default options of client.py, and the files with which checker.py's models begin."""
import os
import subprocess

import client
import shared_files

DEFAULTS = dict(
    file_count=6,
    groups="plain:0,plain:1,cross:0,mixed:0,mixed:1,base:0,dirs:0,"
    + "tree:0,tree:1,evict:0,evict:1,deep:0,swap:0",
    lock_methods="posix,ofd,flock",
    slot_methods="store,store,store,pwrite,punch,pread,pread,pread,load,load,resize,reopen",
    publish_methods="write,write,write,allocate,mmap,mmap_allocate",
    change_methods="pwrite,pwrite,append,sendfile,truncate,ftruncate,otrunc,"
    + "punch,allocate,reserve,copy,mmap,mmap,mmap",
    save_methods="msync,fsync,close,stat,unlock,link,rename",
    refresh_methods="fstat,open,lock",
    verify_methods="pread,sendfile,mmap,mmap,GET,stat,fstat,seek_data",
    observe_methods="stat,fstat,pread,sendfile,mmap",
    weights="names=50,file=30,listing=4,lock=5,ranges=5,held=5,nest=4,flood=1",
    budget="16M",
    file_operations=(
        "pwrite,pwrite,pwrite,append,append,GET,pread,pread,pread,pread,pread,"
        + "stat,stat,fstat,seek_end,truncate,ftruncate,otrunc,"
        "punch,allocate,reserve,chmod,chown,utime,setxattr,getxattr,removexattr,listxattr,link"
    ),
)


def parse_weights(text):
    return {pair.split("=")[0]: float(pair.split("=")[1]) for pair in text.split(",")}


def write_file(path, data=b""):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as file:
        file.write(data)


def create_base_files(root, groups, file_count):
    for group in groups:
        for index, name in enumerate(
            client.get_group_paths(group)[:2] if group.startswith(("base", "dirs")) else []
        ):
            write_file(
                f"{root}/{name}" + ("/marker" if group.startswith("dirs") else ""),
                client.make_content(f"{group}.{index}-9000"),
            )
    for index in range(client.FILLER_COUNT):
        write_file(f"{root}/base/filler{index}")
    for index in range(0, file_count, 2):
        write_file(
            f"{root}/files/f{index}",
            client.make_cells(range(1, 21), client.CELL_SIZES[index % 6]),
        )
    os.makedirs(f"{root}/nest/0/1")


def create_files(poolfs, root, groups, file_count, budget):
    """Completes the mount `root`, which has the files of create_base_files()."""

    def run_poolfs(*arguments):
        subprocess.run([poolfs, *arguments], stdout=subprocess.DEVNULL, check=True, timeout=60)

    for name in ("other", "fill", "nest/2/3", "tree/d", "tree/e", "budget/d", "private", "catalog"):
        os.makedirs(f"{root}/{name}")
    for index in range(client.FILLER_COUNT):
        write_file(f"{root}/hot/filler{index}")
    for index in range(1, file_count, 2):
        write_file(
            f"{root}/files/f{index}", client.make_cells(range(1, 21), client.CELL_SIZES[index % 6])
        )
    for index in range(4):
        write_file(f"{root}/files/lock{index}", bytes(client.COUNTER_SIZE))
    run_poolfs("cache", "create", "--independent", f"{root}/tree")
    run_poolfs("cache", "create", "--independent", f"{root}/budget", "--max-size", budget)
    write_file(
        f"{root}/private/slots", bytes(shared_files.SLOT_PAGE_COUNT * shared_files.PAGE_SIZE)
    )
    for name in ("files", "private"):
        run_poolfs("cache", "create", f"{root}/{name}")
    for group in groups:
        for index, name in enumerate(
            client.get_group_paths(group)[:2] if group.startswith("swap") else []
        ):
            write_file(f"{root}/{name}/marker", client.make_content(f"{group}.{index}-9000"))
    run_poolfs("pin", f"{root}/hot")
    run_poolfs("pin", f"{root}/tree/d")
