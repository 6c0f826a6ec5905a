/** A small asynchronous HTTP/1.1 server, shared by coordinators and compute nodes. */
package io.kelvin.transport.http;
