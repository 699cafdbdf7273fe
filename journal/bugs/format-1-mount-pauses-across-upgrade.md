# A format 1 mount that is paused across `upgrade`

**Who found it.** The design of [format 2](../core/format-2.md) admitted it. It was not reproduced: it needs two machines with one DAX device.

**How it would show.** A format 1 mount on another machine reads the superblock, is paused before it claims a host record, and resumes after the upgrade. It then writes format 1 names.

**Why it cannot happen elsewhere.** On one machine, the mount holds the pool's shared lock from before it reads the superblock, and `upgrade` needs the exclusive one.
A remote host must reconnect, since its server was stopped, and then finds another geometry. A host that has its record makes `upgrade` refuse.

**Why it cannot be detected.** The paused process has stored nothing, so no other machine can detect it, and a released program cannot be given a second check.
The upgrade could only make its claim fail, by leaving no host record that format 1 takes for free. But the released programs of format 2 have the same encoding of a free record,
and write it whenever they leave. That would take a third format, to protect one conversion from the first.

**Fix.** `upgrade` refuses a DAX device unless `--fence-hosts` states that no machine has a poolfs process for it. That is the [rule for every mapped host](../core/fence-only-on-proof.md): without proof, the operator must state the fact.

Refusing every device was considered, and gains nothing. The pool would have to be converted in a file and copied back, or imported into a new pool on the device, and the paused mount would resume into either.
