package io.flipstore.spark;

import static java.util.Objects.requireNonNull;

import io.flipstore.input.InputException;
import io.flipstore.input.directory.AncestorChecks;
import io.flipstore.input.directory.DirectoryChecks;
import io.flipstore.input.directory.ExportMetadata;
import io.flipstore.input.directory.LocalNames;
import io.flipstore.input.directory.PartitionPath;
import io.flipstore.input.file.StreamedFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.GlobExpander;
import org.apache.hadoop.fs.GlobPattern;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.compress.CompressionCodecFactory;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.DataFrameReader;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.util.SerializableConfiguration;

/** The data files of the input paths, listed with the checks of {@code flipstore build}. */
final class SparkListing {
  private static final String STREAMING_LOG = "_spark_metadata";
  private static final List<String> FILTER_OPTIONS =
      List.of("pathGlobFilter", "modifiedBefore", "modifiedAfter");

  private final SparkSession session;
  private final Broadcast<SerializableConfiguration> configuration;
  private final Map<String, String> options;
  private final List<String> inputs;
  private final Map<HadoopFile, String> relativePaths = new LinkedHashMap<>();
  private final List<Path> metadataDirectories = new ArrayList<>();

  /** The inputs, in which a glob that matches a metadata file is replaced by its other matches. */
  private final List<String> loadPaths = new ArrayList<>();

  /** The inputs that are files, by the path of that file. */
  private final Map<String, String> fileInputsByPath = new TreeMap<>();

  private int matchCount;
  private boolean isStreamingOutput;

  /** {@code options} must ignore the case of its keys. */
  static SparkListing listInputs(
      SparkSession session, Map<String, String> options, List<String> inputs) throws IOException {
    Configuration configuration = new Configuration(session.sparkContext().hadoopConfiguration());
    options.forEach(configuration::set);
    return new SparkListing(
        session,
        JavaSparkContext.fromSparkContext(session.sparkContext())
            .broadcast(new SerializableConfiguration(configuration)),
        options,
        inputs);
  }

  private SparkListing(
      SparkSession session,
      Broadcast<SerializableConfiguration> configuration,
      Map<String, String> options,
      List<String> inputs)
      throws IOException {
    this.session = session;
    this.configuration = configuration;
    this.options = options;
    this.inputs = inputs;
    for (String input : inputs) {
      addInput(Globs.resolveGlob(input, configuration.value().value()));
    }
    removeNamedMetadata();
    if (isStreamingOutput || FILTER_OPTIONS.stream().anyMatch(options::containsKey)) {
      retainSelectedFiles();
    }
    if (relativePaths.isEmpty()) {
      throw new InputException(String.join(", ", inputs) + ": no input files found");
    }
  }

  /** Returns each file with the part of its path whose directories are columns. */
  Map<HadoopFile, String> getRelativePaths() {
    return relativePaths;
  }

  /** Returns the relative path of each file, for Flipstore's readers. */
  Map<StreamedFile, String> createStreamedFiles() {
    CompressionCodecFactory codecs = new CompressionCodecFactory(configuration.value().value());
    Map<StreamedFile, String> files = new LinkedHashMap<>();
    relativePaths.forEach(
        (file, relativePath) -> files.put(file.toStreamedFile(codecs), relativePath));
    return files;
  }

  /** Loads the listed files with Spark's reader, or fails if that would read other files. */
  Dataset<Row> loadFiles(DataFrameReader reader) throws InputException {
    List<String> paths = loadPaths;
    if (!metadataDirectories.isEmpty()) {
      if (matchCount > 1) {
        throw new InputException(
            metadataDirectories.get(0)
                + ": Spark would read this export's manifest or metadata file as data. Make the directory the only input, or select its data files with a glob");
      }
      // Spark cannot exclude a file. The base path keeps the columns of name=value directories.
      reader.option(
          "basePath", options.getOrDefault("basePath", metadataDirectories.get(0).toString()));
      paths =
          relativePaths.keySet().stream().map(HadoopFile::getPath).map(Globs::escapePath).toList();
    }
    if (findDirectoryColumns().isEmpty() && !isStreamingOutput) {
      // Spark otherwise skips subdirectories.
      reader.option("recursiveFileLookup", true);
    }
    Dataset<Row> rows = reader.load(paths.toArray(String[]::new));
    Set<Path> scannedPaths = getScannedPaths(rows);
    for (HadoopFile file : relativePaths.keySet()) {
      if (!scannedPaths.remove(file.getPath()) && file.sizeBytes() > 0) {
        throw new InputException(
            file.getName()
                + ": Spark would skip this file. Rename it, or move it beside the other files");
      }
    }
    // Spark lists Parquet's summary files, such as _metadata, but reads no rows from them.
    scannedPaths.removeIf(path -> DirectoryChecks.isHidden(path.getName()));
    if (!scannedPaths.isEmpty()) {
      throw new InputException(
          scannedPaths.iterator().next()
              + ": Spark would read this file, which is not a data file of the input");
    }
    return rows;
  }

  /**
   * Fails unless all files have the same directory columns, because Spark skips those with none.
   */
  Set<String> findDirectoryColumns() throws InputException {
    Set<String> firstNames =
        PartitionPath.parsePath(relativePaths.values().iterator().next()).keySet();
    for (Map.Entry<HadoopFile, String> file : relativePaths.entrySet()) {
      if (!PartitionPath.parsePath(file.getValue()).keySet().equals(firstNames)) {
        throw new InputException(
            file.getKey().getName()
                + " and "
                + relativePaths.keySet().iterator().next().getName()
                + " are below different name=value directories, so Spark would skip files. Move them to one depth, or pass --option recursiveFileLookup=true to read no columns from directories");
      }
    }
    return firstNames;
  }

  /** Lists the inputs again and fails if a file was added, removed or modified. */
  void checkUnchanged() throws IOException {
    Set<HadoopFile> currentFiles =
        new SparkListing(session, configuration, options, inputs).relativePaths.keySet();
    for (HadoopFile file : relativePaths.keySet()) {
      if (!currentFiles.remove(file)) {
        throw new InputException(
            file.getName() + ": the file changed or was deleted during the build");
      }
    }
    // The files of a streaming query's earlier batches stay a consistent table.
    if (!currentFiles.isEmpty() && !isStreamingOutput) {
      throw new InputException(
          currentFiles.iterator().next().getName()
              + ": the input changed: this file was added during the build");
    }
  }

  private void addInput(String input) throws IOException {
    Path pattern = new Path(input);
    FileSystem fileSystem = pattern.getFileSystem(configuration.value().value());
    AncestorChecks ancestorChecks = new AncestorChecks("", new HadoopNameLister(fileSystem));
    for (Path path = fileSystem.makeQualified(pattern);
        isLocal(fileSystem) && !path.isRoot();
        path = path.getParent()) {
      if (Globs.isGlob(path.getName())) {
        for (FileStatus parent : Globs.findMatches(fileSystem, path.getParent().toString())) {
          if (parent.isDirectory()) {
            checkLocalNames(fileSystem, parent.getPath());
          }
        }
      }
    }
    FileStatus[] matches = Globs.findMatches(fileSystem, input);
    if (matches.length == 0) {
      throw new InputException(
          input
              + ": no file or directory has this name"
              + (Globs.findMatches(fileSystem, input + "*").length > 0
                  ? ". To read the names that start with it, append *"
                  : ""));
    }
    Set<Path> metadataFiles =
        Globs.isGlob(pattern.getName()) ? checkMatchedFiles(fileSystem, input, matches) : Set.of();
    if (metadataFiles.isEmpty()) {
      loadPaths.add(input);
    }
    Map<Path, Set<String>> dataPathsByAncestor = new TreeMap<>();
    for (FileStatus match : matches) {
      Path path = match.getPath();
      if (metadataFiles.contains(path)
          || (DirectoryChecks.isHidden(path.getName())
              && !path.getName().equals(pattern.getName()))) {
        continue;
      }
      if (!metadataFiles.isEmpty()) {
        loadPaths.add(Globs.escapePath(path));
      }
      matchCount++;
      DirectoryChecks checks = new DirectoryChecks(path.toString());
      Map<String, FileStatus> files = new TreeMap<>();
      if (match.isDirectory()) {
        addEntries(fileSystem, path, "", checks, files);
        // Spark follows the log of a streaming query only if its directory is the whole input.
        isStreamingOutput =
            inputs.size() == 1 && fileSystem.exists(new Path(pattern, STREAMING_LOG));
      } else {
        checks.addEntry("", Instant.ofEpochMilli(match.getModificationTime()));
        files.put("", match);
        if (matches.length == 1) {
          fileInputsByPath.put(fileSystem.makeQualified(path).toString(), input);
        }
      }
      ancestorChecks.checkAncestors(input, path.toUri().getPath(), checks.getDataTime());
      Set<String> dataPaths =
          ExportMetadata.selectDataFiles(
              input,
              files.keySet(),
              file -> fileSystem.open(requireNonNull(files.get(file)).getPath()));
      if (!isStreamingOutput) {
        checks.checkEntries();
      }
      if (match.isDirectory()) {
        ancestorChecks.checkManifests(input, path.toUri().getPath(), dataPaths, dataPaths);
      }
      if (files.keySet().retainAll(dataPaths)) {
        metadataDirectories.add(path);
      }
      if (files.isEmpty() && matches.length == 1 && !isStreamingOutput) {
        throw new InputException(input + ": no input files found");
      }
      for (Map.Entry<String, FileStatus> file : files.entrySet()) {
        addFile(fileSystem, file.getValue(), file.getKey());
        addToAncestors(match, file.getKey(), dataPathsByAncestor);
      }
    }
    if (Globs.isGlob(input)) {
      checkAncestorManifests(fileSystem, input, ancestorChecks, dataPathsByAncestor);
    }
  }

  private void removeNamedMetadata() throws IOException {
    Map<String, HadoopFile> filesByPath = new HashMap<>();
    relativePaths.keySet().forEach(file -> filesByPath.put(file.getPath().toString(), file));
    for (String path :
        ExportMetadata.findNamedMetadata(
            fileInputsByPath.keySet(),
            filesByPath.keySet(),
            name -> requireNonNull(filesByPath.get(name)).openStream())) {
      relativePaths.remove(filesByPath.get(path));
      loadPaths.remove(fileInputsByPath.get(path));
      matchCount--;
    }
  }

  /** Adds a data file to the parent of each name=value directory that is or contains its match. */
  private static void addToAncestors(
      FileStatus match, String relativePath, Map<Path, Set<String>> dataPathsByAncestor) {
    Path directory = match.isDirectory() ? match.getPath() : match.getPath().getParent();
    String dataPath = match.isDirectory() ? relativePath : match.getPath().getName();
    while (directory.getName().contains("=")) {
      dataPath = directory.getName() + "/" + dataPath;
      directory = directory.getParent();
      dataPathsByAncestor.computeIfAbsent(directory, unused -> new HashSet<>()).add(dataPath);
    }
  }

  /** The manifest of a partitioned export is above its name=value directories. */
  private static void checkAncestorManifests(
      FileSystem fileSystem,
      String glob,
      AncestorChecks ancestorChecks,
      Map<Path, Set<String>> dataPathsByAncestor)
      throws IOException {
    for (Map.Entry<Path, Set<String>> ancestor : dataPathsByAncestor.entrySet()) {
      Path directory = ancestor.getKey();
      if (!ancestorChecks
          .listManifestNames(directory.toUri().getPath() + (directory.isRoot() ? "" : "/"))
          .isEmpty()) {
        Map<String, FileStatus> files = new TreeMap<>();
        addEntries(fileSystem, directory, "", new DirectoryChecks(directory.toString()), files);
        ExportMetadata.checkSelectedFiles(
            glob,
            files.keySet(),
            ancestor.getValue(),
            name -> fileSystem.open(requireNonNull(files.get(name)).getPath()));
      }
    }
  }

  /**
   * Checks the files that a glob matches against the other files of their directories.
   *
   * @return the matches that are a warehouse's manifests or metadata files
   */
  private static Set<Path> checkMatchedFiles(
      FileSystem fileSystem, String glob, FileStatus[] matches) throws IOException {
    Map<Path, Set<String>> namesByDirectory = new TreeMap<>();
    for (FileStatus match : matches) {
      if (match.isFile() && !DirectoryChecks.isHidden(match.getPath().getName())) {
        namesByDirectory
            .computeIfAbsent(match.getPath().getParent(), unused -> new HashSet<>())
            .add(match.getPath().getName());
      }
    }
    Set<Path> metadataFiles = new HashSet<>();
    for (Map.Entry<Path, Set<String>> directory : namesByDirectory.entrySet()) {
      DirectoryChecks checks = new DirectoryChecks(directory.getKey().toString());
      Set<String> selectedNames = directory.getValue();
      Set<String> fileNames = new HashSet<>();
      for (FileStatus child : fileSystem.listStatus(directory.getKey())) {
        String name = child.getPath().getName();
        if ((child.isFile() || DirectoryChecks.isHidden(name))
            && checks.addEntry(name, Instant.ofEpochMilli(child.getModificationTime()))) {
          fileNames.add(name);
        }
        if (isUnfinishedMatch(glob, name)) {
          selectedNames.add(name);
        }
      }
      ExportMetadata.Selection selection =
          ExportMetadata.checkSelectedFiles(
              glob,
              fileNames,
              selectedNames,
              name -> fileSystem.open(new Path(directory.getKey(), name)));
      checks.checkCommittedFiles(selectedNames, selection.manifestNames());
      checks.checkSelectedParts(selectedNames);
      selectedNames.removeAll(selection.dataNames());
      selectedNames.forEach(name -> metadataFiles.add(new Path(directory.getKey(), name)));
    }
    return metadataFiles;
  }

  /** Returns whether {@code name} is an unfinished copy of a file that {@code glob} would match. */
  private static boolean isUnfinishedMatch(String glob, String name) throws IOException {
    if (!name.endsWith(DirectoryChecks.COPYING_SUFFIX)) {
      return false;
    }
    String finalName = name.substring(0, name.length() - DirectoryChecks.COPYING_SUFFIX.length());
    return GlobExpander.expand(glob).stream()
        .anyMatch(pattern -> new GlobPattern(new Path(pattern).getName()).matches(finalName));
  }

  private void addFile(FileSystem fileSystem, FileStatus status, String relativePath)
      throws InputException {
    Path path = fileSystem.makeQualified(status.getPath());
    String columnPath = relativePath;
    String basePath = options.get("basePath");
    if (Boolean.parseBoolean(options.get("recursiveFileLookup"))) {
      columnPath = "";
    } else if (basePath != null) {
      // The directories between the base path and an input are columns too.
      String prefix =
          fileSystem.makeQualified(new Path(basePath)).toString().replaceFirst("/?$", "/");
      if (!path.toString().startsWith(prefix)) {
        throw new InputException(path + ": the file is not below the option basePath, " + prefix);
      }
      columnPath = path.toString().substring(prefix.length());
    }
    relativePaths.putIfAbsent(
        new HadoopFile(configuration, path.toUri(), status.getLen(), status.getModificationTime()),
        columnPath);
  }

  /** Lets Spark apply its file filters and the log of a streaming query. */
  private void retainSelectedFiles() throws InputException {
    DataFrameReader reader =
        session.read().format("text").option("recursiveFileLookup", !isStreamingOutput);
    options.forEach((name, value) -> {
      if (name.contains(".") || FILTER_OPTIONS.stream().anyMatch(name::equalsIgnoreCase)) {
        reader.option(name, value);
      }
    });
    Set<Path> selectedPaths = getScannedPaths(reader.load(inputs.toArray(String[]::new)));
    relativePaths.keySet().removeIf(file -> !selectedPaths.remove(file.getPath()));
    if (isStreamingOutput && !selectedPaths.isEmpty()) {
      throw new InputException(
          selectedPaths.iterator().next()
              + ": the streaming query's log lists this file, which is missing");
    }
  }

  private static Set<Path> getScannedPaths(Dataset<Row> rows) {
    return Stream.of(rows.inputFiles())
        .map(url -> new Path(URI.create(url)))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static void addEntries(
      FileSystem fileSystem,
      Path directory,
      String prefix,
      DirectoryChecks checks,
      Map<String, FileStatus> files)
      throws IOException {
    checkLocalNames(fileSystem, directory);
    for (FileStatus child : fileSystem.listStatus(directory)) {
      String name = child.getPath().getName();
      if (child.isDirectory() && !DirectoryChecks.isHidden(name)) {
        addEntries(fileSystem, child.getPath(), prefix + name + "/", checks, files);
      } else if (checks.addEntry(
          prefix + name, Instant.ofEpochMilli(child.getModificationTime()))) {
        files.put(prefix + name, child);
      }
    }
  }

  private static boolean isLocal(FileSystem fileSystem) {
    return "file".equals(fileSystem.getUri().getScheme());
  }

  /** Hadoop's local file system omits a name that it cannot decode, and a dangling link. */
  private static void checkLocalNames(FileSystem fileSystem, Path directory) throws IOException {
    if (!isLocal(fileSystem)) {
      return;
    }
    try (var children =
        Files.newDirectoryStream(java.nio.file.Path.of(directory.toUri().getPath()))) {
      for (var child : children) {
        if (!DirectoryChecks.isHidden(child.getFileName().toString())) {
          LocalNames.checkName(child);
          if (!Files.exists(child)) {
            throw new InputException(child + ": no such file or directory");
          }
        }
      }
    }
  }
}
