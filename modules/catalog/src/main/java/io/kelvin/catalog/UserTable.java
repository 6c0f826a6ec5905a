package io.kelvin.catalog;

import com.google.protobuf.ByteString;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.protocol.proto.UserLimits;
import io.kelvin.protocol.proto.UserRecord;
import io.kelvin.protocol.proto.UserRole;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The users, indexed by name and by the hash of their token. */
final class UserTable {
  private static final int TOKEN_HASH_LENGTH = 32;

  private final Map<String, UserRecord> usersByName = new TreeMap<>();
  private final Map<ByteString, UserRecord> usersByTokenHash = new HashMap<>();

  List<UserRecord> getUsers() {
    return List.copyOf(usersByName.values());
  }

  Optional<UserRecord> findUser(ByteString tokenHash) {
    return Optional.ofNullable(usersByTokenHash.get(tokenHash));
  }

  Optional<UserRecord> findUser(String name) {
    return Optional.ofNullable(usersByName.get(name));
  }

  void setLimits(String name, UserLimits limits) {
    UserRecord user =
        findUser(name)
            .orElseThrow(
                () ->
                    Rejections.create(
                        ErrorCode.NOT_FOUND, "no user has the name %s", Json.describe(name)));
    putUser(user.toBuilder().setLimits(limits).build());
  }

  void putUser(UserRecord user) {
    Rejections.checkName("name", user.getName(), 255);
    if (user.getRole() == UserRole.USER_ROLE_UNSPECIFIED
        || user.getRole() == UserRole.UNRECOGNIZED
        || user.getTokenHash().size() != TOKEN_HASH_LENGTH) {
      throw Rejections.create(
          ErrorCode.INVALID_INPUT,
          "user %s needs a role and a token_hash of %d bytes, got %s and %d bytes",
          Json.describe(user.getName()),
          TOKEN_HASH_LENGTH,
          user.getRole(),
          user.getTokenHash().size());
    }
    UserRecord tokenOwner = usersByTokenHash.get(user.getTokenHash());
    if (tokenOwner != null && !tokenOwner.getName().equals(user.getName())) {
      throw Rejections.create(ErrorCode.CONFLICT, "the token belongs to another user");
    }
    UserRecord stored =
        findUser(user.getName())
            .filter(earlier -> earlier.hasLimits() && !user.hasLimits())
            .map(earlier -> user.toBuilder().setLimits(earlier.getLimits()).build())
            .orElse(user);
    removeUser(user.getName());
    usersByName.put(user.getName(), stored);
    usersByTokenHash.put(user.getTokenHash(), stored);
  }

  void removeUser(String name) {
    UserRecord removed = usersByName.remove(name);
    if (removed != null) {
      usersByTokenHash.remove(removed.getTokenHash());
    }
  }
}
