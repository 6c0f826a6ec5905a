/** The catalog's automatic backups on storage nodes. See journal/catalog-backups.md. */
package io.kelvin.coordinator.backup;
