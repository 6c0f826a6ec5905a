/** Blob store and the storage node. */
package io.kelvin.storage;
