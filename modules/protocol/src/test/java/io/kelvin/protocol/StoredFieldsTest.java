package io.kelvin.protocol;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class StoredFieldsTest {
  /** A number that changes its meaning would make a replay run another command. */
  @Test
  void releasedFieldsKeepTheirNumbersAndTypes() throws IOException {
    List<String> releasedFields;
    try (InputStream input =
        requireNonNull(StoredFieldsTest.class.getResourceAsStream("released-fields.txt"))) {
      releasedFields = new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
    }
    assertTrue(releasedFields.contains("Command 30 reserve_blob_range optional ReserveBlobRange"));
    Set<String> currentFields = StoredFields.listFields();
    assertEquals(
        List.of(), releasedFields.stream().filter(line -> !currentFields.contains(line)).toList());
  }
}
