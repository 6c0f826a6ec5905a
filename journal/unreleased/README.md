# Journal of unreleased work

These files are what remains of the journal of commit 846ce79, whose engine [was merged](../engine-merge.md): its shards, its wider support of scenes,
and its earlier forms of several fixes. The entries of merged designs are in [the parent directory](..).

[features/](features/README.md) has the entries of a later commit, 6429b129.

The other files describe 846ce79 and not the product; their figures and links refer to that tree (`git show 846ce79:docs/reads.md`), as does the list in [index.md](index.md).
