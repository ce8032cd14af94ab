# Start gate

## Problem

ZooKeeper assumes that a member never forgets what it acknowledged. A member restored from an old disk,
together with one that lagged, is a majority that lacks a committed write. For Flipstore that loses a
publish, or gives one version number to two builds. A process cannot see from its own disk that the disk
is old, so every start is suspect.

## Options

1. **ZooKeeper's own guard** (`db.autocreate=false` and an `initialize` file). It covers empty disks only,
   and the operator has to mark the first start.
2. **Ordered start.** All members close, compare positions, and the two newest start first. Reports must be
   tied to rounds and process incarnations, and a healthy member has to close. With a witness path added
   it also has a hole: the old member starts because its partner is up to date, and can then pair with a
   lagging third that comes back. Rejected on paper; not built.
3. **Copy, then vote.** Find a disk that provably has every commit, copy it, then start. Each member
   decides alone, and is safe whoever it pairs with. The state is small: a data directory took 1.7 MB with
   1,000 servers and 20 tables of 2,048 partitions.

Option 3 won. Its rule is one pure function, `GateDecision.decide`. A new cluster needs no marker, because
it is the witness case with nothing witnessed. Under a live leader the gate took 0.3 s in two starts.

## What the witnesses compare

The first idea was the routing revision alone. But reserving a version number does not change the routing,
so a disk could cover every revision and still lack a reserved number. Publish records therefore carry the
ZooKeeper transaction id of the reservation.

## What went wrong, or nearly

- A missing member may hold writes of an epoch that the other two never saw. Reusing that epoch would give
  equal transaction ids different contents, so the witness path skips 1,000 epochs.
- The skip has its own failure: if the other two have a leader without the skipping member, that member
  refuses the leader for ever. It now notices after 5 s without a quorum, and passes the gate again
  (`memberThatSkippedEpochsRejoinsLeaderThatItCouldNotReach`).
- I assumed that replaying a running member's directory only reads it. In ZooKeeper 3.9.6,
  `FileTxnLog.goToNextLog` deletes an empty last log, which the member may have just created. Found by
  reading the source. The replay now goes through symbolic links.
- `coordinator restore` first dialled the address by which a coordinator knows itself. The fault test, where
  each process resolves names differently, caught it.
- A leader whose files were damaged kept leading from memory but could not report, so a restarted follower took
  it for missing, skipped epochs and never rejoined. The promise check found it; such a member now re-enters the gate.
- A restore from publish records alone would bring dropped tables back, so a drop also leaves a record.

## Random faults

Besides the fault tests, one 200 s run hit one to three coordinators at a time with kill, SIGTERM, pause or
(one per round) an erased disk, while publishes and rollbacks ran under checked load. In 30 rounds the full
quorum returned within 6.2 s of the last restart, all 66 acknowledged versions survived, and none of 103,986
lookups was wrong or failed.

## Agreeing disks prove nothing

At first, three answering members needed no witness: the newest of three disks has every commit if at most one
is old. The promise check restored all three from copies and started them before the servers and the blob
service. They elected a leader whose new epoch outranked the servers' revision, lost an acknowledged publish, and
gave its number to another build (13,196 answers).

What acknowledges a change and what the gate asks must intersect:

| Acknowledged by | Gate asks | Verdict |
|---|---|---|
| The bucket | The bucket or most servers | Loses a publish that no heartbeat has carried yet |
| The bucket and most servers | Either | No rollback during a blob store outage |
| The bucket or half of the servers | Both | Chosen |

The cost is that a lost quorum cannot return during a blob store outage, or with most servers down.
`coordinator.start_without_witnesses` is for that case, and is off because only an operator can know that the
disks are intact. A rollback used to be acknowledged after 500 ms with or without a witness, and a drop up to 2 s
before its record; both now wait. A restore also revived a dropped table that the servers' routing still listed.

Revisions cannot expose a leader that started from old state, so it also compares version numbers with its
witnesses. It stops instead of skipping ahead, since skipping would silently replace an acknowledged build.

## Starting without the bucket

Asking both witnesses made a blob store outage at a full restart an outage of every table. Options:

- Acknowledge a publish only once half of the servers have it, so that the servers alone suffice. It closes every case, but no
  publish is then acknowledged while two zones are down. Rejected on paper.
- Pass on the servers alone, and hold publishes until the leader has compared its state with the bucket. Chosen. What remains
  needs three faults at once: old disks, no bucket, and a change that no answering server has seen. Clients then read what they
  read before. A rollback in that state takes the unseen publish's number; making it wait would also stop the automatic
  rollback, which a blob store outage is the main cause of.

A new leader's transaction ids exceed the lost ones, so the late comparison uses version numbers and drops. It takes the
numbers from the object keys, which also lets the gate skip a damaged record.

## Limit

Freezes and policies have no witness, so two faults at once (an old disk, and the other holder down) can
lose one. Writing them to the bucket first would make a freeze depend on the blob store during an incident.
