package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.PutUser;
import io.kelvin.protocol.proto.RemoveUser;
import io.kelvin.protocol.proto.UserRecord;
import io.kelvin.protocol.proto.UserRole;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class UserTableTest {
  private final TestCatalog catalog = new TestCatalog(0);

  @Test
  void tokensAreReplacedAndRevoked() throws IOException {
    putUser("ada", UserRole.USER_ROLE_QUERY, "first");
    catalog.assertRejected(
        ErrorCode.CONFLICT, () -> putUser("bob", UserRole.USER_ROLE_ADMIN, "first"));
    catalog.assertRejected(
        ErrorCode.INVALID_INPUT, () -> putUser("bob", UserRole.USER_ROLE_UNSPECIFIED, "other"));
    putUser("ada", UserRole.USER_ROLE_INGEST, "second");
    assertEquals(Optional.empty(), catalog.state.findUserByToken("first"));
    catalog.reloadState();
    assertEquals(
        UserRole.USER_ROLE_INGEST, catalog.state.findUserByToken("second").orElseThrow().getRole());
    catalog.apply(Command.newBuilder().setRemoveUser(RemoveUser.newBuilder().setName("ada")));
    assertEquals(Optional.empty(), catalog.state.findUserByToken("second"));
  }

  private void putUser(String name, UserRole role, String token) {
    UserRecord.Builder user =
        UserRecord.newBuilder()
            .setName(name)
            .setRole(role)
            .setTokenHash(CatalogState.hashToken(token));
    catalog.apply(Command.newBuilder().setPutUser(PutUser.newBuilder().setUser(user)));
  }
}
