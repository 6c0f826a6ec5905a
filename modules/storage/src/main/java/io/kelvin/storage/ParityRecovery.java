package io.kelvin.storage;

import static io.kelvin.format.SegmentParity.BLOCK_LENGTH;
import static io.kelvin.format.SegmentParity.PAGE_LENGTH;

import io.kelvin.format.SegmentParity;
import io.kelvin.transport.Payload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the damaged pages of a segment from its parity and its other pages. It works on a window
 * of adjacent pages at a time, because the other pages of their stripes are adjacent too. The
 * caller must check the result against a block's checksum. Not thread-safe.
 */
final class ParityRecovery {
  private static final int WINDOW_PAGE_COUNT = 32;

  /** A page of the window, with its stripe's block. */
  private static final class Page {
    final int number;
    final byte[] block = new byte[BLOCK_LENGTH];

    /** The page once it is known to be intact. */
    byte @Nullable [] bytes;

    Page(int number) {
      this.number = number;
    }
  }

  private final List<SalvageSource> sources;
  private final SegmentParity layout;
  private List<Page> window = List.of();
  private int windowParitySource;

  ParityRecovery(List<SalvageSource> sources, SegmentParity layout) {
    this.sources = sources;
    this.layout = layout;
  }

  /** Returns a stripe's block without its trailer, from a draft that has an intact body. */
  static ByteBuffer computeBlock(SegmentParity layout, int stripe, BlobStore.Draft draft) {
    byte[] block = new byte[BLOCK_LENGTH];
    for (int page = stripe; page < layout.getPageCount(); page += layout.getStripeCount()) {
      try (Payload bytes = draft.read((long) page * PAGE_LENGTH, layout.getPageLength(page))) {
        layout.addPage(block, page, bytes.getBuffer());
      }
    }
    return ByteBuffer.wrap(block);
  }

  /**
   * Overwrites those parts of {@code bytes}, which start at {@code offset}, whose pages the parity
   * of one source confirms or rebuilds.
   */
  CompletableFuture<?> repairRange(int paritySource, long offset, byte[] bytes) {
    long end = offset + bytes.length;
    int firstPage = (int) (offset / PAGE_LENGTH);
    int endPage = end > layout.bodyLength() ? firstPage : (int) Math.ceilDiv(end, PAGE_LENGTH);
    return AsyncLoop.runUntilTrue(
        endPage - firstPage,
        step ->
            loadWindow(paritySource, firstPage + step)
                .thenApply(
                    _ -> {
                      copyOverlap(
                          window.get((firstPage + step) % WINDOW_PAGE_COUNT), offset, bytes);
                      return false;
                    }));
  }

  private static void copyOverlap(Page page, long offset, byte[] target) {
    if (page.bytes != null) {
      int shift = (int) ((long) page.number * PAGE_LENGTH - offset);
      int start = Math.max(0, shift);
      int end = Math.min(target.length, shift + page.bytes.length);
      System.arraycopy(page.bytes, start - shift, target, start, end - start);
    }
  }

  private CompletableFuture<?> loadWindow(int paritySource, int pageNumber) {
    int firstPage = pageNumber - pageNumber % WINDOW_PAGE_COUNT;
    if (!window.isEmpty()
        && window.getFirst().number == firstPage
        && windowParitySource == paritySource) {
      return CompletableFuture.completedFuture(null);
    }
    List<Page> pages = new ArrayList<>();
    while (pages.size() < Math.min(WINDOW_PAGE_COUNT, layout.getPageCount() - firstPage)) {
      pages.add(new Page(firstPage + pages.size()));
    }
    window = pages;
    windowParitySource = paritySource;
    return visitPages(
            pages,
            page ->
                readBytes(
                    sources.get(paritySource),
                    layout.getBlockOffset(page.number % layout.getStripeCount()),
                    page.block))
        .thenCompose(
            _ ->
                visitPages(
                    pages,
                    page ->
                        readIntactPage(page.number, page.block)
                            .thenAccept(bytes -> page.bytes = bytes.length == 0 ? null : bytes)))
        .thenCompose(_ -> rebuildPages(pages.stream().filter(page -> page.bytes == null).toList()));
  }

  /** Starts with the pages after the damage, so that a long damaged range fails at once. */
  private CompletableFuture<?> rebuildPages(List<Page> damagedPages) {
    List<Page> remaining = new ArrayList<>(damagedPages);
    int stripeCount = layout.getStripeCount();
    int rowCount = Math.ceilDiv(layout.getPageCount(), stripeCount);
    return AsyncLoop.runUntilTrue(
            rowCount - 1,
            step ->
                visitPages(
                        List.copyOf(remaining),
                        page -> {
                          int other =
                              (page.number + (step + 1) * stripeCount) % (rowCount * stripeCount);
                          return removePage(page, other, remaining);
                        })
                    .thenApply(_ -> remaining.isEmpty()))
        .thenRun(
            () -> {
              for (Page page : remaining) {
                byte[] bytes = Arrays.copyOf(page.block, layout.getPageLength(page.number));
                page.bytes =
                    layout.matchesPage(page.block, page.number, ByteBuffer.wrap(bytes))
                        ? bytes
                        : null;
              }
            });
  }

  /** Removes page {@code other} from the block of {@code page}, or gives that page up. */
  private CompletableFuture<?> removePage(Page page, int other, List<Page> remaining) {
    if (other >= layout.getPageCount()) {
      return CompletableFuture.completedFuture(null);
    }
    return readIntactPage(other, page.block)
        .thenAccept(
            bytes -> {
              if (bytes.length == 0) {
                remaining.remove(page);
              } else {
                layout.addPage(page.block, other, ByteBuffer.wrap(bytes));
              }
            });
  }

  /** Returns a page with the checksum that {@code block} records, or else an empty array. */
  private CompletableFuture<byte[]> readIntactPage(int page, byte[] block) {
    byte[] bytes = new byte[layout.getPageLength(page)];
    return AsyncLoop.runUntilTrue(
            sources.size(),
            source ->
                readBytes(sources.get(source), (long) page * PAGE_LENGTH, bytes)
                    .thenApply(_ -> layout.matchesPage(block, page, ByteBuffer.wrap(bytes))))
        .thenApply(isIntact -> isIntact ? bytes : new byte[0]);
  }

  private static CompletableFuture<?> readBytes(SalvageSource source, long offset, byte[] target) {
    return source.readRange(
        offset, target.length, (index, run) -> run.get(0, target, index, run.limit()));
  }

  private static CompletableFuture<?> visitPages(
      List<Page> pages, Function<Page, CompletableFuture<?>> visitor) {
    return AsyncLoop.runUntilTrue(
        pages.size(), index -> visitor.apply(pages.get(index)).thenApply(_ -> false));
  }
}
