# A removed service's forwarded connections hung

- **Found by** a model tester of the server's tables. It was a regression of [another fix](removed-service-resets-cookies.md).
- **Symptom:** a reload removed a service, and its address moved to a container behind the host, which kept a wildcard listener. Its clients hung for 158 s.
- **Cause:** the service kept accepting cookies, and no check could lower its policy.
- **Fix:** the host checks and the self-test cover removed services too. Their problems do not affect readiness.
- **Cost:** the static checks run twice per round until the removed service's cookies expire.
- **Test:** `test_removed_service_is_forwarded_once_its_address_has_moved`.
