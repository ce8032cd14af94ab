# Jars of two versions in the blob service

The build copied the blob service's jars into `target/lib` and never emptied it. After a change of the project's version, a built checkout therefore put both versions on that class path.

It was found by reading the build before the version changed to 0.5.0. The build now deletes that directory before it packages the module.
With the jars of 0.4.0 copied into it, the installation has only those of 0.5.0. No automatic test covers it, since that needs two builds.
