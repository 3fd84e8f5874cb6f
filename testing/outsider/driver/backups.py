"""A continuous backup runs through faults. Then every disk is lost, and the venue is restored from it (docs/backups.md).

The front ends stop first, so the backup must have all that any client has heard. Past market data is in no backup, so these acts need history=0."""
# mypy: allow-untyped-decorators

from __future__ import annotations

import json
import os
import re
import signal
import subprocess
from typing import Any

from acts import act, others
from operations import command, reopen_after_a_loss

from cluster import Stuck

EVERY_SECONDS, STORE_PORT, KEY = 2, 8333, "outsider"


class Backup:
    def __init__(self, trial: Any) -> None:
        self.trial, self.directory = trial, trial.cluster.data / "store"
        self.directory.mkdir()
        self.place = "s3://backups/venue" if trial.options.object_store else str(self.directory)
        self.store: subprocess.Popen[bytes] | None = None
        if trial.options.object_store:
            for name in [name for name in os.environ if name.startswith("AWS_")]:
                del os.environ[name]
            os.environ.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{STORE_PORT}", AWS_REGION="us-east-1", AWS_ACCESS_KEY_ID=KEY, AWS_SECRET_ACCESS_KEY=KEY)
            identity = {"name": KEY, "actions": ["Admin"], "credentials": [{"accessKey": KEY, "secretKey": KEY}]}
            (self.directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
            self.start_store()
            trial.hold(15)
            subprocess.run(["weed", "shell", "-master=127.0.0.1:9333"], input=b"s3.bucket.create -name backups\n", capture_output=True, check=True)
        self.start()

    def spawn(self, log: str, *command: object) -> subprocess.Popen[bytes]:
        with open(self.trial.work / log, "ab") as output:
            return subprocess.Popen(["taskset", "-c", self.trial.cluster.cpus, *map(str, command)], cwd=self.directory, stdout=output, stderr=output)

    def start_store(self) -> None:
        self.store = self.spawn("store.txt", "weed", "-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-master.telemetry=false",
                                "-master.electionTimeout=1s", "-master.volumeSizeLimitMB=100", "-volume.max=30", "-volume.minFreeSpace=1MiB",
                                "-s3", "-s3.config=s3.json", f"-s3.port={STORE_PORT}", "-s3.port.iceberg=0")

    def start(self) -> None:
        cluster = self.trial.cluster
        self.process = self.spawn("backup.txt", cluster.launcher, "backup", "-c", cluster.file, "--to", self.place, "--continuous",
                                  "--every", EVERY_SECONDS, "--snapshot-every", 10)

    def kill(self) -> None:
        if self.process.poll() is not None:
            self.trial.broken.append(("backup-ended", (self.trial.work / "backup.txt").read_text().splitlines()[-1]))
        self.process.kill()
        self.process.wait()

    def command(self, *arguments: object) -> str:
        done = self.trial.cluster.command(*arguments, self.place)
        self.trial.say(*arguments, done.stdout)
        if done.returncode:
            raise Stuck(f"{arguments[0]}: {done.stdout}")
        return str(done.stdout)

    def damage_a_part(self) -> None:
        """With a bit flipped in a part of the stream, or the part gone, it must be refused, and be sound up to the record that it names."""
        part = self.trial.random.choice(sorted(self.directory.glob("stream/*.blocks"))[-4:])
        sound = part.read_bytes()
        at = self.trial.random.randrange(len(sound))
        for damaged in sound[:at] + bytes([sound[at] ^ 4]) + sound[at + 1:], None:
            part.write_bytes(damaged) if damaged else part.unlink()
            refusal = self.trial.cluster.command("restore", "--verify", "--from", self.place)
            self.trial.say(refusal.stdout)
            good = re.search(r"last good record is (\d+)", refusal.stdout)
            if refusal.returncode and good:
                self.command("restore", "--verify", "--sequence", good[1], "--from")
            else:
                self.trial.broken.append(("damage-unseen", f"{part.name}: {refusal.stdout}"))
        part.write_bytes(sound)


def backup_of(trial: Any) -> Backup:
    trial.backup = trial.backup or Backup(trial)
    return trial.backup


@act("backups")
def backed_up_through_faults(trial: Any, cluster: Any, network: Any) -> None:
    backup = backup_of(trial)
    for victims in [cluster.leader()], [cluster.nodes["relay-b1"], cluster.nodes["risk-b"]], [cluster.nodes["risk-a"]]:
        trial.hold(trial.random.uniform(3, 6))
        cluster.kill(victims)
        trial.hold(trial.random.uniform(0, 3))
        backup.kill()
        backup.start()
        cluster.await_ready(cluster.mend())
    if backup.store:
        backup.store.send_signal(signal.SIGSTOP)
        trial.hold(8)
        backup.store.send_signal(signal.SIGCONT)
        backup.store.terminate()
        backup.store.wait()
        backup.start_store()
        trial.hold(20)


def lose_everything_and_restore(trial: Any, cluster: Any, once_more: bool) -> None:
    backup = backup_of(trial)
    with trial.window("held"):
        restore_everything(trial, cluster, backup, once_more)
        if not command(trial, "resume", "--all").returncode:
            trial.broken.append(("opened-unconfirmed", "the books could be resumed before anybody had confirmed access"))
        reopen_after_a_loss(trial)
    backup.start()


def restore_everything(trial: Any, cluster: Any, backup: Backup, once_more: bool) -> None:
    with trial.outage():
        cluster.kill(cluster("orders"))
        trial.hold(5)  # Subscribers hear of the orders that this cancels.
        cluster.kill(cluster("feeds"))
        if once_more:
            backup.kill()
            backup.command("backup", "--to")
        else:
            trial.hold(3 * EVERY_SECONDS)
            backup.kill()
        cluster.kill(cluster())
        for node in cluster():
            node.wipe()
            node.reboot()
        if once_more and not backup.store:
            backup.damage_a_part()
        last = re.findall(r"records \d+ to (\d+)", backup.command("restore", "--verify", "--from"))[0]
        for nodes in cluster("sequencer"), others(cluster, cluster("sequencer")):
            backup.command("restore", "--nodes", ",".join(map(str, nodes)), "--sequence", last, "--from")


@act("backups")
def restored_from_the_continuous_backup(trial: Any, cluster: Any, network: Any) -> None:
    lose_everything_and_restore(trial, cluster, once_more=False)


@act("backups")
def restored_from_one_more_run(trial: Any, cluster: Any, network: Any) -> None:
    lose_everything_and_restore(trial, cluster, once_more=True)
