"""The set-up and the check of the scripts that delay a change of a directory."""
import os
import threading


def get_directory_state(directory):
    status = os.stat(directory)
    return (status.st_mtime_ns, status.st_ctime_ns), sorted(os.listdir(directory))


def add_directory_shards(*paths):
    """`paths` name one directory on several hosts. Each host gets its own shard of it by a retry
    after a conflict.
    """

    def create_and_remove_file(path):
        for _ in range(200):
            open(path, "w").close()
            os.unlink(path)

    threads = [
        threading.Thread(target=create_and_remove_file, args=(f"{path}/{index}",))
        for index, path in enumerate(paths)
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join(20)
