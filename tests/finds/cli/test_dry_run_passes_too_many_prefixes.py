"""A5, N34: a dry run answers as usual. 950,000 prefixes are blocked, and a file has 50,001 more. The command tries each
part of 50,000 by itself, so `--dry-run` says that all are blocked. The real command then commits the first part, and is
refused at the second. In the control the file has 50,000, and both succeed."""

from limits_kit import TRIGGER, Fleet


def hosts(network, count):
    return [f"{network}.0.{host >> 8}.{host & 255}" for host in range(count)]


@TRIGGER
def test_a_dry_run_fails_if_the_list_does_not_fit(lab, trigger):
    fleet = Fleet(lab, balancers=1, backends=1)
    for network in range(11, 30):
        fleet.must("block", prefixes=hosts(network, 50_000), for_s=3600)
    file = fleet.lab.dir / "feed.txt"
    file.write_text("\n".join(hosts(30, 50_001 if trigger else 50_000)))
    command = ["block", "add", "--file", file, "--for-s", "3600"]
    dry, real = fleet.hover(*command, "--dry-run"), fleet.hover(*command)
    count = fleet.api("/v1/blocks?limit=1")[1]["count"]
    assert dry.returncode == real.returncode, f"BROKEN: the dry run passed; the command failed, leaving {count} blocked"
