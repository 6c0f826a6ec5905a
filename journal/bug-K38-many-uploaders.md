# K38: many uploaders (open)

- **Found by** the project's own measurements, with 200 ingest commands.
- **How it shows.** Few commands suffice on slow disks. With two storage nodes whose writes were limited to 20 MiB/s, 16 compute nodes, and `node.memory`
  of 128 MiB, eight commands `generate --tiles 64 --size 900` left 11 of 512 tiles of 8 MB on a storage node after 210 s. With 4 MiB/s, three compute
  nodes and three commands, it was 1 of 96. Each was run once, without a control run.
- **Cause.** Only the compute nodes' memory bounds the running uploads, at 32 per node; one storage node had up to 483 drafts. That their pieces exceed
  the timeout of 20 s, after which each upload starts over, is inferred from the code.
- **Fix.** None has been released; see [upload admission](unreleased/upload-admission.md).
- **Test.** None.
