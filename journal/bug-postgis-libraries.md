# A swap ended connections that had used PostGIS's other libraries

**Found by** a model-run test of extensions.

**Symptom.** A connection that had called a raster or topology function ended with 57P01.

**Cause.** The list of stateless libraries had only `postgis-3`.

**Fix.** It also has the raster, topology, SFCGAL and address libraries.

**Cost.** None.

**Test.** `connection_that_used_postgis_raster_survives_swap`.
