"""The feeds stop, the risk replicas die and a disk fills slowly. Each must wake somebody, and lose nothing (promises 87 and 90).

It runs the shipped Prometheus rules and Alertmanager routes, with a pager of its own on loopback. It mounts a disk in memory, so it needs root."""

from __future__ import annotations

import json
import os
import shutil
import signal
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from readers import READERS, causes, follow, is_whole, newest, open_sessions
from venue import Venue, drill, expect, within

SHIPPED = Path("deploy/prometheus")
DISK_MB, FILLING_MB_PER_SECOND = 3072, 8
paged: dict[str, float] = {}


class Pager(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if event["routing_key"] == "pager" and event["event_action"] == "trigger":
            paged.setdefault(event["payload"]["summary"].split(":")[0], time.monotonic())
        self.send_response(202)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


def watch(venue: Venue) -> None:
    pager = HTTPServer(("127.0.0.1", 0), Pager)
    threading.Thread(target=pager.serve_forever, daemon=True).start()
    for key in "pager", "tickets":
        (venue.work / f"{key}.key").write_text(key)
    routes, scraping = venue.work / "alertmanager.yml", venue.work / "prometheus.yml"
    shipped_routes = (SHIPPED / routes.name).read_text().replace("/etc/meridian", str(venue.work))
    routes.write_text(f"global: {{pagerduty_url: 'http://127.0.0.1:{pager.server_port}'}}\n{shipped_routes}")
    shutil.copy(SHIPPED / "alerts.yml", venue.work)
    heading = (SHIPPED / scraping.name).read_text().partition("    scheme:")[0]
    scraping.write_text(f"{heading}    http_sd_configs: [{{url: '{venue.addresses['console'][0]}view/targets'}}]\n")
    venue.start("alertmanager", "prometheus-alertmanager", f"--config.file={routes}", f"--storage.path={venue.work}/silences",
                "--web.listen-address=127.0.0.1:9093", "--cluster.listen-address=")
    venue.start("prometheus", "prometheus", f"--config.file={scraping}", f"--storage.tsdb.path={venue.work}/series", "--web.listen-address=127.0.0.1:9090")


def expect_page(alert: str, since: float) -> None:
    expect(within(90, lambda: alert in paged) and paged[alert] > since, f"{alert} pages", f"after {paged.get(alert, since) - since:.0f} s")


def expect_only_closing(venue: Venue, reason: str) -> None:
    opening = venue.attempt("order", "buy", "0.01", "BTC-PERP", "50000").stdout
    expect(reason in opening, f"an opening order gets {reason}", opening.strip())
    closing = venue.attempt("order", "sell", "0.01", "BTC-PERP", "70000", "--reduce-only")
    expect(closing.returncode == 0, "a closing order is taken", closing.stdout.strip())


def expect_open(venue: Venue) -> None:
    expect(within(90, lambda: venue.attempt("order", "buy", "0.01", "BTC-PERP", "50000").returncode == 0), "the perpetual opens again by itself")


def fill(venue: Venue, filler: Path, level: int) -> float:
    """Writes another program's file until the venue reports that level, or the disk is full."""
    with open(filler, "ab", buffering=0) as file:
        while max(status.get("venue_disk_level", 0) for status in venue.statuses().values()) < level:
            try:
                for _ in range(2):
                    file.write(bytes(FILLING_MB_PER_SECOND << 20))
                    time.sleep(0.7)
            except OSError:
                break
    return time.monotonic()


def main(venue: Venue) -> None:
    venue.up("--traders")
    watch(venue)
    follow(venue, "readers", open_sessions(venue, 30))
    venue("order", "buy", "0.5", "BTC-PERP")
    time.sleep(30)
    expect(not paged, "a healthy venue pages nobody", list(paged))

    feeds = json.loads((venue.directory / "run/index-feed.json").read_text())["pid"]
    os.kill(feeds, signal.SIGSTOP)
    stopped = time.monotonic()
    time.sleep(8)
    expect_only_closing(venue, "NoPriceQuorum")
    expect_page("NoPriceQuorum", stopped)
    os.kill(feeds, signal.SIGCONT)
    expect_open(venue)

    venue.kill("risk")
    expect_page("NoCurrentRiskReplica", time.monotonic())
    expect_only_closing(venue, "NoRiskReplica")
    venue.up()
    expect_open(venue)

    filler = venue.directory.with_name("filler")
    low = fill(venue, filler, 1)
    expect(paged.get("DiskFillsSoon", low) < low, "DiskFillsSoon pages before orders are refused", f"{low - paged.get('DiskFillsSoon', low):.0f} s before")
    expect_only_closing(venue, "DisksLow")
    expect_page("OrdersRefusedForDisk", low - 10)
    fill(venue, filler, 2)
    expect(within(20, lambda: not any(status.get("open_orders") for status in venue.statuses().values())), "a full disk cancels every order")
    fill(venue, filler, 3)
    time.sleep(15)
    filler.unlink()
    venue.up("--traders")
    expect_open(venue)
    reopened = time.time()
    for reader in READERS:
        caught_up = within(30, lambda name=reader: newest(venue, "readers", name) > reopened)  # type: ignore[misc]
        expect(caught_up and is_whole(venue, "readers", reader) and not causes(venue, "readers", reader), f"{reader} has had everything, once")
    for command in ["reports", "3", "--from", "1", "--to", "5"], ["hashes", "--replay"], ["reconcile"]:
        done = venue.attempt(*command)
        expect(done.returncode == 0, f"'{' '.join(command)}' passes", done.stdout.splitlines()[-1])
    print("paged:", *paged)


if __name__ == "__main__":
    with drill() as made:
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MB}m", "none", made.directory.parent], check=True)
        try:
            main(made)
        finally:
            made.attempt("down")
            shutil.copytree(made.directory / "logs", made.work / "logs")
            subprocess.run(["umount", "--lazy", made.directory.parent], check=True)
