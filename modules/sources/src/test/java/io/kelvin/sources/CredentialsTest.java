package io.kelvin.sources;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CredentialsTest {
  @Test
  void readsEachMachineOfNetrcButNotItsDefault() {
    String text =
        """
        \uFEFFmachine A.example login ada password "two \\"words\\""\r
        # machine c.example login x password y
        machine b.example
        \tpassword default
        \tlogin bob
        machine d.example login carol
        default login anonymous password guest
        """;
    assertEquals(
        Map.of("a.example", "ada:two \"words\"", "b.example", "bob:default"),
        Netrc.parseCredentials(text).entrySet().stream()
            .collect(
                Collectors.toMap(
                    Map.Entry::getKey,
                    entry ->
                        entry.getValue().getUserName()
                            + ":"
                            + new String(entry.getValue().getUserPassword()))));
  }

  @ParameterizedTest
  @CsvSource({
    "https://ada:p@ss@host/a@b.nc?signature=x#y, https://host/a@b.nc",
    "http://host:8080/a.nc, http://host:8080/a.nc",
    "http://ada:first/second@host/a.nc, http://host/a.nc",
    "http://ada:/first?second#third@host/a.nc, http://host/a.nc",
    "s3://KEYID:123/second@bucket/a.nc, s3://bucket/a.nc",
    "s3://bucket/a@b.nc, s3://bucket/a@b.nc",
    "http://[::1]:80/a@b.nc?mail=a@b, http://[::1]:80/a@b.nc",
    "/data/what?.nc, /data/what?.nc"
  })
  void removesCredentialsOfUrlsOnly(String text, String expected) {
    assertEquals(expected, Urls.removeCredentials(text));
  }
}
