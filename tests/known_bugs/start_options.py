"""The size of the clusters that show the bugs."""


def create_start_options(storage_count: int, compute_count: int) -> list[str]:
    sizes = f"--coordinators 1 --storage {storage_count} --compute {compute_count} --compute-memory 256MiB"
    return f"{sizes} --set replica_count=2 --set node.warmup_seconds=0".split()
