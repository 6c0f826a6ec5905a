# K885: a mask was not requested from a server that answers absent names with a web page

- **Found by** an independent tester (a model), on a build after 0.6.0.
- **How it showed.** The masked pixels counted, with a warning and exit status 0.
- **Cause.** The lookup ended at the first web page, that of `.aux.xml`.
- **Fix.** Each sidecar is requested, and its content is checked before it is decompressed. Only an answer that is the image ends the lookup, since a mask is a TIFF too.
- **Cost.** Two more requests for each image of such a server, or five if it is compressed.
- **Tests.** `test_mask_of_server_that_answers_absent_names_with_a_page`, `test_image_for_every_name_is_no_mask`.
