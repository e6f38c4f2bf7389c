# logic-2: a JSON sink dropped the fields of a subclass

- **Found by** the outside test of users' jobs.
- **How it showed.** A sink that was declared with a parent type wrote only the parent's fields, or just `{}`, with no reject. Two keys of different subclasses had the same bytes.
- **Cause.** The codec's writer was made for the declared class.
- **Fix.** From rules 6 a sink writes each value by its own class, and a new job is refused for the flaws of a sealed parent's subclasses too. A key keeps its bytes, and is rejected if it would come back as another (`WholeKeys`). [The design](../json-loses-nothing.md) has the reasons.
- **Cost.** A key is read back when it is written, but only if it is a subclass, holds a class that is not final, or has an unseen field.
- **Test.** `JsonFieldsTest`, `GeneratedClassesTest`
