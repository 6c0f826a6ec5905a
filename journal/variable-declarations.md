# How the catalog knows that a variable is one quantity

Files that declared other band descriptions, units, standard names or dimensions were mixed under one name ([K805](bugs/bug-K805-quantities-share-variable.md)), or split
under two ([K806](bugs/bug-K806-dimension-splits-variable.md)). The options were compared by reading the code; only the last was built.

| Option | Result |
|---|---|
| Put the declarations in the tile | Changes its bytes, so every rerun of a correct file is a conflict |
| Compare them in the command | Two files of one command, or of two clients, both see a dataset without them |
| Add them to the source's detail | A detail needs a label or an index before it, and its values are compared with labels. Replicas apply those rules to `RecordSources`, so 0.6.0 and a new node would disagree |
| A list of its own in the upload's metadata | Chosen. Only the leader compares it, before it logs `AddTile`, so the rules can change without a feature level. The list is logged from level 6 on |

A declaration belongs to the name without its component indices, which relates `t` to `t_0`. A property is compared if both tiles have it, but a band always declares its units, even if there are
none. An upload passes if any live value agrees, so a dataset that an earlier release has mixed still accepts each kind of its files. The sources of earlier tiles stand in for their declarations
where they show units or dimensions.

Flags are compared by the code of each meaning, and not by the meaning of each code, since the versions of a product rename meanings and use spare bits.

Not done: described bands are not reordered, and a single level does not get its name in the dataset. Both are conflicts. A rerun records the declarations of an earlier tile since [K952](bugs/bug-K952-components-without-labels.md).
