package io.kelvin.ingest.hdf4;

import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.SourceVariable;
import java.util.List;

/**
 * A vgroup, or the root of a file. The root has the datasets that are in no vgroup.
 *
 * @param datasets the numeric scientific datasets, each with its name as its path
 * @param tableFields the numeric fields of its vdatas that have one value in each record, likewise
 * @param textNames the datasets and fields of characters
 */
public record Hdf4Group(
    String name,
    String className,
    Attributes attributes,
    List<SourceVariable> datasets,
    List<SourceVariable> tableFields,
    List<String> textNames,
    List<Hdf4Group> groups) {}
