package io.kelvin.coordinator.restore;

import com.google.protobuf.ByteString;
import io.kelvin.cluster.BackupFiles;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BackupFileName;
import io.kelvin.protocol.BackupMethods;
import io.kelvin.protocol.proto.BackupListing;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.ReadBackupRequest;
import io.kelvin.transport.Transport;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The backup files of one storage node. Reads block. */
public record BackupSource(String nodeId, BackupListing listing, PartReader reader) {
  private static final long TIMEOUT_MILLIS = 30_000;

  /** Returns the next bytes of a file, or none at its end. */
  public interface PartReader {
    ByteString readPart(String name, long offset) throws IOException;
  }

  /** Lists the data directory of a storage node, which need not run. */
  public static BackupSource openDirectory(String nodeId, Path dataDirectory) throws IOException {
    BackupFiles files = new BackupFiles(dataDirectory, 0);
    return new BackupSource(nodeId, files.listFiles(), files::readPart);
  }

  /** Lists the files of a running storage node. */
  public static BackupSource openNode(String nodeId, String address, Transport transport)
      throws IOException {
    return new BackupSource(
        nodeId,
        awaitResponse(
            transport.call(
                address, BackupMethods.LIST_BACKUPS, Empty.getDefaultInstance(), TIMEOUT_MILLIS)),
        (name, offset) ->
            awaitResponse(
                    transport.call(
                        address,
                        BackupMethods.READ_BACKUP,
                        ReadBackupRequest.newBuilder().setName(name).setOffset(offset).build(),
                        TIMEOUT_MILLIS))
                .getData());
  }

  List<BackupFileName> getFiles() {
    return listing.getNamesList().stream().map(BackupFileName::parse).toList();
  }

  /** Returns a stream that holds one part of {@code file} at a time. */
  InputStream openFile(BackupFileName file) {
    return new InputStream() {
      private InputStream part = InputStream.nullInputStream();
      private long nextOffset;

      @Override
      public int read() throws IOException {
        return getPart().read();
      }

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        return getPart().read(buffer, offset, length);
      }

      private InputStream getPart() throws IOException {
        if (part.available() == 0) {
          ByteString data = reader.readPart(file.toString(), nextOffset);
          nextOffset += data.size();
          part = data.newInput();
        }
        return part;
      }
    };
  }

  private static <T> T awaitResponse(CompletableFuture<T> call) throws IOException {
    try {
      return call.join();
    } catch (CompletionException failure) {
      throw new IOException(KelvinException.from(failure).getMessage(), failure);
    }
  }
}
