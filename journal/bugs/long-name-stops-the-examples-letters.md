# One rider's name stops the railway example's confirmations

Status: fixed. A model testing clients found it in 0.4.0.

The service took names of 64 letters, and the sender puts three names into a file's name, which may have 255 bytes. One sale to a rider with 64 Chinese letters ended the sender at every start, so no later rider got a letter.

The service now counts a name's bytes. The test is `rejects_a_name_that_no_letter_could_be_filed_under` in `scripts/railway_checks.py`.
