package io.flipstore.server.lookup.memory;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.server.lookup.cache.RecordCache;
import io.flipstore.server.lookup.catalog.Catalog;
import io.flipstore.server.lookup.catalog.CatalogEntry;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.disk.ResidentData.Kind;
import io.flipstore.server.lookup.system.BackgroundLoop;
import io.flipstore.server.pacing.RateLimiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.DoubleSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a server's spare memory to whatever saves the most disk reads per byte: the blocks of a
 * file, a filter of its keys, or a doubling of the record cache. Thread-safe.
 *
 * <p>Each round ranks all of these and takes what fits the budget, so the same rule releases memory
 * when other processes need it. The served versions of a table rank equally. A new version
 * therefore displaces part of the live one as its files arrive, and a flip adds no disk reads. See
 * journal/spare-memory.md.
 *
 * <p>A use must save one read per second for each megabyte that it loads. The memory of a retired,
 * dropped or purged version is overwritten.
 */
public final class MemoryManager implements AutoCloseable {
  /** Any disk absorbs this many reads, so a server with fewer takes no memory. */
  private static final double MIN_READS_PER_SECOND = 1000;

  /** Loading a megabyte costs the CPU time of 25 to 100 reads, which this repays in two minutes. */
  private static final double MIN_SAVED_READS_PER_BYTE = 1e-6;

  /** The weight of what is in memory against what is not, so that noise replaces nothing. */
  private static final double HYSTERESIS = 2;

  private static final long LOAD_BYTES_PER_SECOND = 100_000_000;

  /** Further loads wait for a later round, which may rank other files higher. */
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  private static final Duration BUSY_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(500);

  private record Use(String table, Kind kind) {}

  private record FileUse(OpenPartition file, Use use) {}

  /**
   * @param target null for a doubling of the record cache
   * @param position orders the files of a table by their keys, whatever their version
   */
  private record Candidate(
      @Nullable FileUse target,
      long sizeBytes,
      double readsPerByte,
      double position,
      boolean isHeld) {}

  /** The tables that use memory, and their files that need no further load. */
  private record Progress(Set<String> tables, Set<OpenPartition> settledFiles) {}

  private final RecordCache cache;
  private final Supplier<Catalog> catalog;
  private final LongUnaryOperator budgetFunction;
  private final Executor loader;
  private final RateLimiter limiter = new RateLimiter(LOAD_BYTES_PER_SECOND);
  private final BackgroundLoop loop =
      new BackgroundLoop("cache-memory", () -> runRound(System.nanoTime()));
  private volatile DoubleSupplier rateFraction = () -> 1;
  private volatile Progress progress = new Progress(Set.of(), Set.of());
  private volatile long residentBytes;

  // Guarded by this.
  private final Map<OpenPartition, FileLoad> loads = new HashMap<>();

  /** The reads per byte of each doubling of the record cache, as estimated before it. */
  private final List<Double> doublingGains = new ArrayList<>();

  private Map<String, TableDemand> demands = Map.of();
  private Set<Use> selectedUses = Set.of();
  private long lastRoundNanos = System.nanoTime();

  public MemoryManager(RecordCache cache, Supplier<Catalog> catalog) {
    this(
        cache,
        catalog,
        SpareMemory.createBudgetFunction(),
        new ThreadPoolExecutor(
            0,
            1,
            5,
            SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("cache-file-loader").daemon().factory()));
  }

  /** {@code budgetFunction} maps the bytes in use to the bytes that may be used. */
  MemoryManager(
      RecordCache cache,
      Supplier<Catalog> catalog,
      LongUnaryOperator budgetFunction,
      Executor loader) {
    this.cache = cache;
    this.catalog = catalog;
    this.budgetFunction = budgetFunction;
    this.loader = loader;
  }

  /** Without this call, it takes no memory. */
  public void start() {
    loop.start();
  }

  /** Limits loads to the {@code fraction} of their rate that the server's pacer allows. */
  public void setRateFraction(DoubleSupplier fraction) {
    rateFraction = fraction;
  }

  /** Returns the size of the files' blocks and filters in memory. */
  public long getResidentBytes() {
    return residentBytes;
  }

  /** Returns whether a flip to {@code version} should wait for loads of its files. */
  public boolean isLoading(CatalogEntry version) {
    Progress current = progress;
    return current.tables.contains(version.served.table())
        && !version.served.isRetired()
        && !current.settledFiles.containsAll(version.served.partitions().values());
  }

  @Override
  public synchronized void close() {
    loop.close();
    loads.values().forEach(FileLoad::close);
    loads.clear();
  }

  /** Returns the delay until the next round. */
  synchronized Duration runRound(long nowNanos) {
    if (loop.isClosed()) {
      return IDLE_INTERVAL;
    }
    Catalog current = catalog.get();
    updateDemands(current, (nowNanos - lastRoundNanos) / 1e9);
    lastRoundNanos = nowNanos;
    double nextGain = cache.estimateDoublingGain(nowNanos) / Math.max(1, cache.getSizeBytes());
    List<Candidate> candidates = new ArrayList<>();
    for (int index = 0; index < doublingGains.size(); index++) {
      long sizeBytes = cache.getSizeBytes() >> (doublingGains.size() - index);
      candidates.add(new Candidate(null, sizeBytes, doublingGains.get(index), index, true));
    }
    double readCount = demands.values().stream().mapToDouble(TableDemand::readCount).sum();
    if (readCount * (selectedUses.isEmpty() ? 1 : HYSTERESIS) >= MIN_READS_PER_SECOND) {
      current.getServedVersionsByTable().stream()
          .flatMap(List::stream)
          .forEach(version -> addFileCandidates(version, candidates));
      if (nextGain >= MIN_SAVED_READS_PER_BYTE) {
        candidates.add(
            new Candidate(
                null, cache.getSizeBytes(), limitGain(nextGain), doublingGains.size(), false));
      }
    }
    List<Candidate> selected = selectCandidates(candidates);
    Set<OpenPartition> pendingFiles = applyFileUses(selected);
    resizeCache(selected, /* canGrow= */ pendingFiles.isEmpty());
    publishProgress(current, pendingFiles);
    return pendingFiles.isEmpty() ? IDLE_INTERVAL : BUSY_INTERVAL;
  }

  private void updateDemands(Catalog current, double seconds) {
    Map<String, TableDemand> next = new HashMap<>();
    for (List<CatalogEntry> versions : current.getServedVersionsByTable()) {
      String table = versions.getFirst().served.table();
      next.put(table, demands.getOrDefault(table, TableDemand.NONE).measureNext(versions, seconds));
    }
    demands = next;
  }

  private void addFileCandidates(CatalogEntry version, List<Candidate> candidates) {
    TableDemand demand = demands.getOrDefault(version.served.table(), TableDemand.NONE);
    for (Kind kind : Kind.values()) {
      Use use = new Use(version.served.table(), kind);
      double savedReads =
          demand.getSavedReadsPerByte(kind) * (selectedUses.contains(use) ? HYSTERESIS : 1);
      if (savedReads < MIN_SAVED_READS_PER_BYTE) {
        continue;
      }
      version
          .served
          .partitions()
          .forEach((partition, file) -> {
            long sizeBytes = kind.getSizeBytes(file.getIndex());
            FileLoad load = loads.get(file);
            candidates.add(
                new Candidate(
                    new FileUse(file, use),
                    sizeBytes,
                    savedReads * ((double) file.getIndex().getBlockBytes() / sizeBytes),
                    (double) partition / version.served.partitionCount(),
                    load != null && load.kind == kind));
          });
    }
  }

  /** Returns the best candidates that fit the budget, in descending order. */
  private List<Candidate> selectCandidates(List<Candidate> candidates) {
    if (candidates.isEmpty()) {
      return candidates;
    }
    long grownBytes = cache.getSizeBytes() - (cache.getSizeBytes() >> doublingGains.size());
    long remainingBytes = budgetFunction.applyAsLong(grownBytes + sumResidentBytes());
    candidates.sort(
        Comparator.comparingDouble((Candidate candidate) -> -candidate.readsPerByte)
            .thenComparingDouble(Candidate::position));
    List<Candidate> selected = new ArrayList<>();
    Map<OpenPartition, Candidate> selectedByFile = new HashMap<>();
    for (Candidate candidate : candidates) {
      FileUse target = candidate.target;
      Candidate other = target == null ? null : selectedByFile.get(target.file);
      // A file's blocks replace its filter. A rollback's version has the files of another.
      if (other != null && other.sizeBytes >= candidate.sizeBytes) {
        continue;
      }
      long addedBytes = candidate.sizeBytes - (other == null ? 0 : other.sizeBytes);
      // The margin keeps a small change of the budget from releasing what was just loaded.
      if (addedBytes * (candidate.isHeld ? 1 : HYSTERESIS) <= remainingBytes) {
        remainingBytes -= addedBytes;
        selected.add(candidate);
        if (target != null) {
          selectedByFile.put(target.file, candidate);
        }
      }
    }
    return selected;
  }

  /** Releases and starts loads, and returns the files whose load has not ended. */
  private Set<OpenPartition> applyFileUses(List<Candidate> selected) {
    Map<OpenPartition, Use> usesByFile = new LinkedHashMap<>();
    for (Candidate candidate : selected) {
      if (candidate.target != null) {
        usesByFile.put(candidate.target.file, candidate.target.use);
      }
    }
    selectedUses = Set.copyOf(usesByFile.values());
    long queuedBytes = 0;
    for (OpenPartition file : List.copyOf(loads.keySet())) {
      FileLoad load = Objects.requireNonNull(loads.get(file));
      Use use = usesByFile.get(file);
      // A filter stays until the load of the blocks starts.
      if (use == null || (load.kind == Kind.BLOCKS && use.kind != Kind.BLOCKS)) {
        load.close();
        loads.remove(file);
      } else if (!load.hasEnded()) {
        queuedBytes += file.getIndex().getBlockBytes();
      }
    }
    limiter.setBytesPerSecond((long) (LOAD_BYTES_PER_SECOND * rateFraction.getAsDouble()));
    Set<OpenPartition> pendingFiles = new HashSet<>();
    for (Map.Entry<OpenPartition, Use> entry : usesByFile.entrySet()) {
      OpenPartition file = entry.getKey();
      Kind kind = entry.getValue().kind;
      FileLoad load = loads.get(file);
      if ((load == null || load.kind != kind) && queuedBytes < MAX_QUEUED_BYTES) {
        if (load != null) {
          load.close();
        }
        load = new FileLoad(file, kind, limiter);
        loads.put(file, load);
        loader.execute(load::loadData);
        queuedBytes += file.getIndex().getBlockBytes();
      }
      if (load == null || load.kind != kind || !load.hasEnded()) {
        pendingFiles.add(file);
      }
    }
    return pendingFiles;
  }

  /** Pending loads may remove the misses that call for a larger cache. */
  private void resizeCache(List<Candidate> selected, boolean canGrow) {
    List<Candidate> doublings =
        selected.stream().filter(candidate -> candidate.target == null).toList();
    while (doublingGains.size() > doublings.stream().filter(Candidate::isHeld).count()) {
      cache.halveSize();
      doublingGains.removeLast();
    }
    if (canGrow && doublings.size() > doublingGains.size() && cache.tryDoubleSize()) {
      doublingGains.add(limitGain(doublings.getLast().readsPerByte * HYSTERESIS));
    }
  }

  /** A doubling must rank below those that precede it. */
  private double limitGain(double readsPerByte) {
    return doublingGains.isEmpty() ? readsPerByte : Math.min(readsPerByte, doublingGains.getLast());
  }

  private void publishProgress(Catalog current, Set<OpenPartition> pendingFiles) {
    Set<String> tables = new HashSet<>();
    selectedUses.forEach(use -> tables.add(use.table));
    Set<OpenPartition> settledFiles = new HashSet<>();
    for (String table : tables) {
      current
          .getServedVersions(table)
          .forEach(version -> settledFiles.addAll(version.served.partitions().values()));
    }
    settledFiles.removeAll(pendingFiles);
    progress = new Progress(tables, settledFiles);
    residentBytes = sumResidentBytes();
  }

  private long sumResidentBytes() {
    return loads.values().stream().mapToLong(FileLoad::getAllocatedBytes).sum();
  }
}
