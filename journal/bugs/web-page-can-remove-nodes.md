# A web page could read rings, close epochs and remove nodes

**Fixed.**

**How it showed.** In Chromium, a page from another origin sent `POST`s to the default cluster on loopback. A page whose
name is pointed at 127.0.0.1 could also read the replies.

**Cause.** A cluster without tokens trusts this machine, and checked neither `Origin` nor `Host`.

**Fix.** `server/src/http/other_sites.rs`. Such a node gives `403` if `Sec-Fetch-Site` says that another site asked,
except to follow a link, or, without that header, if `Origin` is not `Host`. It also refuses a `Host` other than
`localhost` or an IP address. A name of one word is allowed from anything but a browser, since nginx sends the name of
its `upstream` block.

**Tests.** `test_another_sites_page_can_link_to_it_but_can_neither_read_nor_change`, in Chromium;
`without_tokens_a_node_answers_programs_and_its_own_pages_but_no_other_site`.

**Cost.** A proxy that passes a domain name on to a loopback cluster needs `--insecure`. With that flag a node cannot
know its names, so it checks the origin but not `Host`, and a page that rebinds its name gets in like anyone else on the
network.
